package text

import "testing"

func matchText(queryText, document string) bool {
	var analyzer Analyzer
	var query Query
	analyzer.ParseQuery(testSecret, &query, []byte(queryText))
	return analyzer.Matches(&query, []byte(document))
}

func expectMatch(t *testing.T, query, document string, expected bool) {
	t.Helper()
	for _, text := range []string{document, "xx (" + document + ") yy", "ÿÿ " + document + ". Zz"} {
		if actual := matchText(query, text); actual != expected {
			t.Errorf("query %q on %q: match = %t, expected %t", query, text, actual, expected)
			return
		}
	}
}

func TestEquivalentSpellingsFindEachOther(t *testing.T) {
	for _, spellings := range [][]string{
		{"cafe", "CAFÉ", "cafe\u0301"},
		{"viet lodz oresund istanbul", "Việt Łódź Øresund İstanbul"},
		{"strasse", "Straße", "STRAẞE"},
		{"coeur aegir thor", "Cœur Ægir Þór"},
		{"abc123", "ＡＢＣ１２３"},
		{"cat", "ⓒⓐⓣ", "𝐂𝐚𝐭", "🄲🄰🅃", "🅒🅐🅣", "🅲🅰🆃", "ᴄᴀᴛ", "c̶a̶t̶", "\xffcat\xfe", "cat™", "cat®", "'cat'", "_cat_", "...cat?"},
		{"mom", "ⓂⓄⓂ"},
		{"5kg", "5㎏"},
		{"piano", "pi\u00adano", "pi\u200cano", "pi\u200dano", "pi\u200b\u200bano", "pi\u2060ano", "\ufeffpia\u200eno", "pi\u034fano", "pi\u3164ano"},
		{"dont", "don't", "DON’T", "donʼt", "don`t", "don´t", "don＇t"},
		{"rocknroll", "rock'n'roll"},
		{"hawaii", "Hawaiʻi"},
		{"colleccio", "col·lecció", "coŀlecció"},
		{"usa", "U.S.A."},
		{"ussr", "U.S.S.R."},
		{"nodejs", "Node.js"},
		{"1000000", "1,000,000"},
		{"2024", "٢٠٢٤", "۲۰۲۴", "२०२४", "๒๐๒๔", "𝟚𝟘𝟚𝟜"},
		{"καφές", "ΚΑΦΕΣ", "καφε\u0301ς"},
		{"Ἀθῆναι", "αθηναι"},
		{"елка", "ёлка", "Е\u0308ЛКА"},
		{"молоко", "молоко\u0301"},
		{"мой", "мои\u0306"},
		{"мяч", "м'яч", "мʼяч"},
		{"محمد", "مُحَمَّد", "محـــمد", "ﻣﺤﻤﺪ"},
		{"احمد اسلام امن", "أحمد إسلام آمن"},
		{"مدرسة على", "مدرسه علي"},
		{"كتاب ايران", "کتاب ایران"},
		{"میخواهم", "می\u200cخواهم"},
		{"#میخواهم", "#می\u200cخواهم"},
		{"שלום", "שָׁלוֹם"},
		{"צהל", "צה״ל", `צה"ל`},
		{"ज़रूर हँसी", "जरूर हंसी", "\u095bरूर हंसी"},
		{"അവൻ", "അവന്\u200d"},
		{"ガンダム", "ｶﾞﾝﾀﾞﾑ", "カ\u3099ンダム"},
		{"葛城", "葛\U000e0100城"},
		{"ลูกแมว", "ลูก\u200bแมว"},
		{"ทำ", "ท\u0e4dา"},
		{"ปู่", "ป\u0e48\u0e39"},
		{"고양이", "고양이가", "고양이\u1100\u1161"},
		{"학교", "학교에서는", "학교를", "학교로", "학교들이"},
		{"고양이랑", "고양이는"},
		{"집", "집에", "집으로"},
		{"bts", "BTS가", `"BTS"를`},
		{"ps5", "PS5를", "PS5도"},
		{"2024", "2024에"},
		{"c++", "C++를"},
		{"international", "in\u200bter\u200bna\u200btional"},
		{"rocknrolls", "rock'n'roll's"},
		{"red_owl", "r\u200bed_o\u200bwl"},
		{"disney+", "dis\u200bney+"},
		{"c++", "Ｃ＋＋"},
		{"f#", "F♯"},
		{"#cafe", "＃Café"},
		{"❤", "❤\ufe0f", "❤\ufe0e"},
		{"🏳\ufe0f\u200d🌈", "🏳\u200d🌈"},
		{"1\ufe0f\u20e3", "1\u20e3"},
	} {
		for _, query := range spellings {
			for _, document := range spellings {
				expectMatch(t, query, document, true)
			}
		}
	}
}

func TestGeneralFormFindsSpecificFormOnly(t *testing.T) {
	for _, pair := range [][2]string{
		{"chess", "#chess"}, {"owl", "@owl"}, {"red_owl", "@red_owl"}, {"red owl", "red_owl"}, {"猫", "#猫"}, {"고양이", "#고양이"},
		{"tsla", "$TSLA"}, {"100", "$100"}, {"100", "100%"}, {"100", "100 €"}, {"net", ".NET"},
		{"international", "in\u200bter\u200bna\u200btional's"}, {"3", "3만"},
		{"disney", "Disney+"}, {"notepad", "Notepad++"}, {"18", "18+"},
		{"don t", "don’t"}, {"cat", "cat's"}, {"homme", "l'homme"}, {"o'brien", "O'Brien's"},
		{"b r", "R&B"}, {"14 3", "3.14"}, {"example.com", "www.example.com"}, {"bob example.com", "bob@example.com"},
		{"كتاب", "الكتاب"}, {"کتاب", "کتاب\u200cها"}, {"고양이", "아기고양이가"}, {"물", "물이"},
		{"cat", "cat🔥"}, {"👍", "👍🏽"}, {"🤷", "🤷🏻\u200d♀\ufe0f"}, {"🤷\u200d♀", "🤷🏻\u200d♀\ufe0f"}, {"👩\u200d🚀", "👩🏿\u200d🚀"}, {"1", "1\ufe0f\u20e3"},
	} {
		expectMatch(t, pair[0], pair[1], true)
		expectMatch(t, pair[1], pair[0], false)
	}
}

const (
	englandFlag  = "🏴\U000e0067\U000e0062\U000e0065\U000e006e\U000e0067\U000e007f"
	scotlandFlag = "🏴\U000e0067\U000e0062\U000e0073\U000e0063\U000e0074\U000e007f"
)

func TestQueryFindsDocument(t *testing.T) {
	for _, pair := range [][2]string{
		{"", "anything"}, {" \t\u3000", "anything"}, {"piano CAT", "Cat plays piano"}, {"cat ?!", "cat"}, {"cat+dog", "dog, cat"},
		{"cat piano", "cat🎹piano"}, {"love you", "love❤️you"}, {"pokemon go", "Pokémon™Go"}, {"snake", "snake_case"}, {"info", "ℹ️Info"},
		{"🔥", "hot🔥🔥stuff"}, {"🔥🔥🔥", "🔥"}, {"🔥", "🔥\u200d cat"}, {"🇺🇸", "🇯🇵🇺🇸"}, {englandFlag, scotlandFlag + englandFlag},
		{"★", "a★b"}, {"©", "©️ 2024"}, {"\U0001fae9", "tired\U0001fae9"}, {"hunter×hunter", "Hunter x Hunter"},
		{"c++", "C++17"}, {"c++", "C/C++"}, {"c", "C/C++"}, {"c++", "#C++"}, {"c#", "C#入門"}, {"C#入門", "C#入門講座"}, {"c#", "C#/.NET"}, {".net", "ASP.NET"},
		{"#club", "#chess#club"}, {"#b", "#a#b"}, {"#猫", "かわいい#猫"},
		{"@red_owl", "@red_owl's"}, {"@red_owl", "@red_owlさん"}, {"@red.owl", "by @red.owl."}, {"@owl", "@fox@owl"},
		{"kpop", "K-pop"}, {"k-pop", "K pop"}, {"covid19", "COVID-19"}, {"my_long_file_name", "my_long_file_name.txt"}, {"ios 17", "iOS 17.2"}, {"9/11", "9/11/2001"}, {"11", "9/11"},
		{"がっ", "か\u3099っこう"}, {"ーメ", "ラーメン"}, {"猫", "黒猫がピアノを弾く"}, {"猫がピ", "黒猫がピアノを弾く"}, {"iphone ケース", "新型iPhoneケース"},
		{"แมว", "ลูกแมวเล่นเปียโน"}, {"น้ำ", "แม่น้ำโขง"}, {"고양이", "고양이 피아노"}, {"학생", "학생입니다"}, {"ㅋㅋ", "웃겨ㅋㅋㅋ"},
	} {
		expectMatch(t, pair[0], pair[1], true)
	}
}

func TestQueryDoesNotFindDocument(t *testing.T) {
	for _, pair := range [][2]string{
		{"?!", "what?!"}, {"#", "# a"}, {"@_", "@_"}, {"++", "C++"}, {"\u00ad", "a\u00adb"}, {"\ufe0f", "❤️"}, {"\u0301", "é"}, {"...", ""},
		{"cat dog", "Cat plays piano"}, {"cat", "cats"}, {"pi", "pi\u00adano"}, {"tm", "cat™"},
		{"🔥", "fire"}, {"🔥", "🎹"}, {"🔥", "❤️\u200d🔥"}, {"👩\u200d🚀", "👩🚀"}, {"👩", "👩\u200d🚀"}, {"👍🏽", "👍🏿 👋🏽"},
		{"🇺🇸", "🇦🇺🇸🇪"}, {"🇺🇸", "🇸🇺"}, {"us", "🇺🇸"}, {englandFlag, scotlandFlag}, {"🏴", englandFlag}, {"#️⃣", "*️⃣"}, {"ℹ️", "I"}, {"🅰️", "a"},
		{"C++", "vitamin C"}, {"C#", "vitamin C"}, {"C#", "C++"}, {"C", "C++ C#"}, {"C+", "C++"},
		{"#chess", "chess #club"}, {"#chess", "#chess_club"}, {"#chess", "@chess"}, {"#猫", "#猫カフェ"}, {"#東京", "#東京2020"},
		{"@red_owl", "@red_fox and @blue_owl"}, {"@red_owl", "@red_owl_2"}, {"@red", "@red.owl @red-owl @red_ @_red"}, {"@redowl", "@red.owl"},
		{"@example.com", "bob@example.com"}, {"$1", "$1,000 $1.50"}, {"1,000", "1,000,000"}, {"3.14", "14.3"}, {"9/11", "11/9"}, {"314", "3.14 3-14 3,14"},
		{"мои", "мой"}, {"і", "ї"}, {"कम", "काम"}, {"له", "الله"},
		{"か", "がっこう"}, {"か", "か\u3099っこう"}, {"ハン", "パン"}, {"東京都", "東京と京都"}, {"京都", "東京、都会"},
		{"เลน", "ลูกแมวเล่นเปียโน"}, {"ข้าว", "ข่าว"}, {"า", "ทำ"},
		{"고양이", "고양 양이"}, {"고양이가", "고양시"}, {"물", "선물 물고기"}, {"사과", "사"}, {"마을", "마"}, {"경기도", "경기"}, {"학교를", "학교장"},
	} {
		expectMatch(t, pair[0], pair[1], false)
	}
}

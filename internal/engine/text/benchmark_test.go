package text

import "testing"

func BenchmarkAppendTerms(b *testing.B) {
	for _, testCase := range [][2]string{
		{"words", "the little cat plays piano bafokan morning coffee"},
		{"punctuation", "Don't miss: C++ (part 2) by @red_owl, #chess!"},
		{"accents", "Le café préféré de Zoë à Łódź, été comme hiver"},
		{"japanese", "東京の黒猫がピアノを弾く動画です"},
		{"thai", "ลูกแมวเล่นเปียโนที่แม่น้ำโขง"},
	} {
		b.Run(testCase[0], func(b *testing.B) {
			var analyzer Analyzer
			var terms []uint64
			text := []byte(testCase[1])
			for b.Loop() {
				terms = analyzer.AppendTerms(testSecret, terms[:0], text)
			}
		})
	}
}

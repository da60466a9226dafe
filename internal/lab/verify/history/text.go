package history

// FieldTitle is a fuzzy text that is assigned with FieldGroup. It is the FormatTitle of the serial.
const FieldTitle = "title"

// TitleWords holds the words of titles. Most are prefixes or typos of others.
var TitleWords = [...]string{"piano", "pianos", "paino", "pianist", "guitarist", "gutarrist", "pia"}

// FormatTitle returns two or three words. The last is the entity's own, so that vocabularies keep growing.
func FormatTitle(serial int64) string {
	const wordCount = int64(len(TitleWords))
	title := TitleWords[serial%wordCount]
	if serial%2 == 0 {
		title += " " + TitleWords[serial/wordCount%wordCount]
	}
	return title + " " + FormatOwnWord(serial)
}

// FormatOwnWord returns a word that only one entity has. It spells the serial in letters, so that typos apply.
func FormatOwnWord(serial int64) string {
	letters := []byte("solo")
	for ; serial > 0; serial /= 10 {
		letters = append(letters, byte('a'+serial%10))
	}
	return string(letters)
}

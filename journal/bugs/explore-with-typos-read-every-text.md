# Exploration with prefixes or typos read every text

**Symptom.** On 700,000 items, a search with `explore`, `typos` and a rare word took its whole deadline, and left the explored positions to ranked hits.

**Cause.** A draw narrowed its population only by the terms that every match has. A word with a prefix or typos, or one that `min_words` makes optional, has none, so the draw tested the texts of the whole pool.

**Fix.** A draw plans the words as a search does. If under 1/64 of a segment may match, those ranks are its population.

**Test.** `TestDrawWithARareTypoReadsFewRows`, which read 35,000 rows of 20,000 entities.

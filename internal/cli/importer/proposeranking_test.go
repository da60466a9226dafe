package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestProposedRankingUsesTheItemsOwnSignals(t *testing.T) {
	const unixTime, date = "1625587487", "2021-07-06"
	for _, testCase := range []struct{ header, usualRow, rareRow, expected string }{
		{"author_created_utc,edited,created_utc,score", unixTime + ",0," + unixTime + ",5", unixTime + "," + unixTime + "," + unixTime + ",7", "created_utc map[score:1]"},
		{"edited,created,ups,downs", "False," + unixTime + ",5,1", unixTime + ".0," + unixTime + ",5,1", "created map[downs:-1 ups:1]"},
		{"edited,gilded", "0,2", "0,3", " map[gilded:1]"},
		{"user_created,user_followers,date,retweets,is_quote", date + ",900," + date + ",3,0", date + ",900," + date + ",3,1", "date map[retweets:1]"},
		{"LastActivityDate,ClosedDate,CreationDate,PostTypeId,ViewCount", date + ",," + date + ",1,9", date + "," + date + "," + date + ",1,9", "CreationDate map[ViewCount:1]"},
		{"retrieved_on,updated_at,rank,bitrate,likes", unixTime + "," + date + ",3,320,4", unixTime + "," + date + ",3,320,4", "updated_at map[likes:1]"},
		{"featured_at,pinned,views", ",0,4", date + "," + unixTime + ",4", " map[views:1]"},
		{"member_created,timestamp,likes", date + "," + date + ",4", date + "," + date + ",4", "timestamp map[likes:1]"},
		{"repo_created_at,repo_stars,opened_at,comments", date + ",9," + date + ",4", date + ",9," + date + ",4", "opened_at map[comments:1]"},
		{"podcast_created_at,podcast_plays,episode_published_at,plays", date + ",9," + date + ",4", date + ",9," + date + ",4", "episode_published_at map[plays:1]"},
		{"video_created_at,video_views,updated_at", date + ",9," + date, date + ",9," + date, "video_created_at map[video_views:1]"},
		{"date,views,likes_total_channel,reviewer_review_count", date + ",9,900,7", date + ",9,900,7", "date map[views:1]"},
		{"score,score_hidden,hide_score,comments_disabled,allow_comments,reply_to,comment_limit", "5,0,0,0,1,700,50", "5,1,1,1,0,700,50", " map[score:1]"},
		{"karma,pinned_until", "5,0", "5,4102444800", " map[karma:1]"},
		{"created_at,likes", "25/09/21 14:05,4", "01/02/21 14:05,4", "created_at map[likes:1]"},
	} {
		text := "id," + testCase.header + strings.Repeat("\nv,"+testCase.usualRow, 200) + "\nv," + testCase.rareRow
		proposal, err := ProposeSchema(strings.NewReader(text), Options{})
		assertion.RequireNoError(t, err)
		ranking := proposal.RankProfiles["default"]
		if actual := fmt.Sprint(ranking.TimeField, " ", ranking.Weights); actual != testCase.expected {
			t.Errorf("%s: time field and weights = %q, expected %q", testCase.header, actual, testCase.expected)
		}
		if field, exists := proposal.Fields["edited"]; exists && strings.Contains(testCase.rareRow, unixTime) && field.Type != "timestamp" {
			t.Errorf("%s: edited has the type %s, expected timestamp", testCase.header, field.Type)
		}
	}
}

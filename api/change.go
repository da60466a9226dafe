package api

import "time"

// HeaderChangeID identifies one change of a schema or of the membership. Each response of a router to /readyz has a new
// one. Requests with one id take effect at most once, and not if their collection or node was changed after the id was issued.
const HeaderChangeID = "Feeddb-Change-Id"

// MaxChangeIDAge is the time for which routers accept a HeaderChangeID.
const MaxChangeIDAge = time.Minute

module github.com/feeddb/feeddb/api

go 1.26.0

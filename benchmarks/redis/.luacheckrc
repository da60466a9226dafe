std = "lua51"
read_globals = { "ARGV", "redis", "struct" }

#!lua flags=no-writes
-- Returns a feed as its item ids, boosts and items, by the algorithm that pipelined.go describes.
-- ARGV is the viewer, the language, the limit and the boost of follows, then each other source's
-- key, boost and first depth.

local FOLLOW_DEPTH = 4
local DEPTH_FACTOR = 4

---@class Source
---@field key string
---@field boost number
---@field depth number
---@field offset number
---@field bound number No unread item of the source has a higher score.

local viewer, language, limit = ARGV[1], ARGV[2], tonumber(ARGV[3])
local sources = {} ---@type Source[]
local excluded = {} ---@type table<number, boolean>
local candidates = {} ---@type number[]
local scores = {} ---@type table<number, number>
local boosts = {} ---@type table<number, number>
local threshold = -math.huge

---@param key string
---@param boost string
---@param depth string|number
local function add_source(key, boost, depth)
  sources[#sources + 1] = { key = key, boost = boost + 0, depth = depth + 0, offset = 0, bound = math.huge }
end

---@param source Source
local function read_source(source)
  local reply = redis.call("ZREVRANGEBYSCORE", source.key, "+inf", threshold - source.boost,
    "WITHSCORES", "LIMIT", source.offset, source.depth)
  for index = 1, #reply, 2 do
    local id, score = reply[index] + 0, reply[index + 1] + source.boost
    if not excluded[id] and score > (scores[id] or -math.huge) then
      if not scores[id] then
        candidates[#candidates + 1] = id
      end
      scores[id], boosts[id] = score, source.boost
    end
  end
  source.bound = #reply < 2 * source.depth and -math.huge or reply[#reply] + source.boost
  source.offset, source.depth = source.offset + source.depth, source.depth * DEPTH_FACTOR
end

---Reads every source that could still change the page.
---@return boolean has_read
local function read_round()
  local has_read = false
  for _, source in ipairs(sources) do
    if source.bound > threshold then
      read_source(source)
      has_read = true
    end
  end
  if has_read then
    table.sort(candidates, function(left, right) return scores[left] > scores[right] end)
    for index = #candidates, limit + 1, -1 do
      scores[candidates[index]], candidates[index] = nil, nil
    end
    threshold = #candidates == limit and scores[candidates[limit]] or threshold
  end
  return has_read
end

local excluded_ids = redis.call("GET", "x" .. viewer) or ""
for offset = 1, #excluded_ids, 4 do
  excluded[struct.unpack("<I4", excluded_ids, offset)] = true
end
for index = 5, #ARGV, 3 do
  add_source(ARGV[index], ARGV[index + 1], ARGV[index + 2])
end
read_round()
for _, creator in ipairs(redis.call("SMEMBERS", "f" .. viewer)) do
  add_source("c" .. language .. ":" .. creator, ARGV[4], FOLLOW_DEPTH)
end
repeat
  local has_read = read_round()
until not has_read

local keys, boost_eighths = {}, {}
for index, id in ipairs(candidates) do
  keys[index], boost_eighths[index] = "i" .. id, 8 * boosts[id]
end
return { candidates, boost_eighths, #keys > 0 and redis.call("MGET", unpack(keys)) or {} }

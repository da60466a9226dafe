-- Applies one batch of ops. ARGV[1] is the batch's id, or empty if it has no increments.
-- Each further triple of arguments is a kind, an entity and a value.

-- An item is views, likes, hides, time score, creator, language and a deleted flag, then its topics.
local ITEM_FORMAT = "<ddddI4BB"
local COUNTERS_SIZE = 24
local HEADER_SIZE = 38

---Adds an item to its sorted sets with its current score, or removes it from them.
---@param id string
---@param item string
---@param is_removal boolean
local function update_postings(id, item, is_removal)
  local views, likes, hides, time_score, creator, language, deleted = struct.unpack(ITEM_FORMAT, item)
  if deleted == 1 then
    return
  end
  local keys = { "a" .. language, "c" .. language .. ":" .. creator }
  for offset = HEADER_SIZE + 1, #item, 2 do
    keys[#keys + 1] = "t" .. language .. ":" .. struct.unpack("<I2", item, offset)
  end
  local engagement = math.max(0, views + 10 * likes - 30 * hides)
  local score = math.log(1 + engagement) / math.log(2) + time_score
  for _, key in ipairs(keys) do
    if is_removal then
      redis.call("ZREM", key, id)
    else
      redis.call("ZADD", key, score, id)
    end
  end
end

---@param kind string
---@param id string
---@param value string
local function update_item(kind, id, value)
  local item = value
  if kind ~= "upload" then
    item = redis.call("GET", "i" .. id)
  end
  if kind == "increment" then
    local views, likes, hides = struct.unpack("<ddd", item)
    local new_views, new_likes, new_hides = struct.unpack("<ddd", value)
    item = struct.pack("<ddd", views + new_views, likes + new_likes, hides + new_hides) .. item:sub(COUNTERS_SIZE + 1)
  elseif kind == "edit" then
    update_postings(id, item, true)
    item = item:sub(1, HEADER_SIZE) .. value
  elseif kind == "delete" then
    update_postings(id, item, true)
    item = item:sub(1, HEADER_SIZE - 1) .. "\1"
  end
  redis.call("SET", "i" .. id, item)
  update_postings(id, item, false)
end

if ARGV[1] ~= "" and not redis.call("SET", "b" .. ARGV[1], "", "NX", "EX", 86400) then
  return
end
for index = 2, #ARGV, 3 do
  local kind, entity, value = ARGV[index], ARGV[index + 1], ARGV[index + 2]
  if kind == "exclude" then
    redis.call("APPEND", "x" .. entity, value)
  elseif kind == "follow" or kind == "unfollow" then
    for offset = 1, #value, 4 do
      redis.call(kind == "follow" and "SADD" or "SREM", "f" .. entity, (struct.unpack("<I4", value, offset)))
    end
  else
    update_item(kind, entity, value)
  end
end

"""Defines the grammar of the generated commands.

In a template, `<name>` is a placeholder of generator.py, `[a | b]` is optional, `(a | b)` is a
choice, and `{a}` repeats one to three times. `<count>` is the number of repetitions of the next
`{...}`.
"""

EXPIRY = "EX <seconds> | PX <milliseconds> | EXAT <unix_seconds> | PXAT <unix_milliseconds>"
CONDITION = "[NX | XX | GT | LT] [XX | LT]"
FIELDS = "FIELDS <count> {<member>}"
SIDE = "(LEFT | RIGHT)"
SCAN_OPTIONS = "COUNT 100000 [MATCH <pattern>]"
AGGREGATION = "[WEIGHTS <score> <score>] [AGGREGATE (SUM | MIN | MAX)]"
# What Valkey does with a negative offset depends on its encoding.
LIMIT = "[LIMIT <small> <index>]"
SORT_OPTIONS = f"{LIMIT} [GET # | GET <sort_pattern>] [ASC | DESC] [ALPHA]"
GEO_OPTIONS = "[WITHCOORD] [WITHDIST] [WITHHASH] (ASC | DESC) [COUNT <small>]"
GEO_SHAPE = "(BYRADIUS <distance> <unit> | BYBOX <distance> <distance> <unit>)"
GEO_ORIGIN = "(FROMMEMBER <origin> | FROMLONLAT <longitude> <latitude>)"

# MSETEX gets no deadline in the past: Valkey would store the keys and count them in DBSIZE.
STRING_TEMPLATES = f"""
APPEND <string> <value>
DECR <string>
DECRBY <string> <integer>
DELIFEQ <string> <value>
GET <string>
GETDEL <string>
GETEX <string> [{EXPIRY} | PERSIST]
GETRANGE <string> <index> <index>
GETSET <string> <value>
INCR <string>
INCRBY <string> <integer>
INCRBYFLOAT <string> <float>
LCS <string> <string> [LEN] [IDX] [MINMATCHLEN <small>] [WITHMATCHLEN]
MGET {{<key>}}
MSET {{<string> <value>}}
MSETEX <count> {{<string> <value>}} [NX | XX] [EX 905000 | PX 905000000 | EX 0 | KEEPTTL]
MSETNX {{<string> <value>}}
PSETEX <string> <milliseconds> <value>
SET <string> <value> [NX | XX | IFEQ <value>] [GET] [{EXPIRY} | KEEPTTL]
SET <string> <value>
SETEX <string> <seconds> <value>
SETNX <string> <value>
SETRANGE <string> <index> <value>
STRLEN <string>
SUBSTR <string> <index> <index>
"""

BITMAP_TEMPLATES = """
BITCOUNT <string> [<index> [<index> [BYTE | BIT]]]
BITFIELD <string> {(GET <field_type> <bit> | OVERFLOW (WRAP | SAT | FAIL))}
BITFIELD <string> {[OVERFLOW (WRAP | SAT | FAIL)] (SET | INCRBY) <field_type> <bit> <field_value>}
BITFIELD_RO <string> {GET <field_type> <bit>}
BITOP (AND | OR | XOR | NOT) <string> {<string>}
BITPOS <string> (0 | 1) [<index> [<index> [BYTE | BIT]]]
GETBIT <string> <bit>
SETBIT <string> <bit> (0 | 1)
"""

HYPERLOGLOG_TEMPLATES = """
PFADD <sketch> [{<member>} | <many_members>]
PFCOUNT {<sketch>}
PFMERGE <sketch> [{<sketch>}]
"""

KEY_TEMPLATES = f"""
COPY <key> <key> [DB (0 | 1)] [REPLACE]
DBSIZE
DEL <key>
EXISTS {{<key>}}
EXPIRE <key> <seconds> {CONDITION}
EXPIREAT <key> <unix_seconds> {CONDITION}
EXPIRETIME <key>
KEYS <pattern>
MOVE <key> (0 | 1)
PERSIST <key>
PEXPIRE <key> <milliseconds> {CONDITION}
PEXPIREAT <key> <unix_milliseconds> {CONDITION}
PEXPIRETIME <key>
PTTL <key>
RANDOMKEY
RENAME <key> <key>
RENAMENX <key> <key>
SCAN 0 {SCAN_OPTIONS} [TYPE (string | list | set | zset | hash | stream)]
TOUCH {{<key>}}
TTL <key>
TYPE <key>
UNLINK <key>
"""

HASH_TEMPLATES = f"""
HDEL <hash> {{<member>}}
HEXISTS <hash> <member>
HEXPIRE <hash> <seconds> {CONDITION} {FIELDS}
HEXPIREAT <hash> <unix_seconds> {CONDITION} {FIELDS}
HEXPIRETIME <hash> {FIELDS}
HGET <hash> <member>
HGETALL <hash>
HGETDEL <hash> {FIELDS}
HGETEX <hash> [{EXPIRY} | PERSIST] {FIELDS}
HINCRBY <hash> <member> <integer>
HINCRBYFLOAT <hash> <member> <float>
HKEYS <hash>
HLEN <hash>
HMGET <hash> {{<member>}}
HMSET <hash> {{<member> <value>}}
HPERSIST <hash> {FIELDS}
HPEXPIRE <hash> <milliseconds> {CONDITION} {FIELDS}
HPEXPIREAT <hash> <unix_milliseconds> {CONDITION} {FIELDS}
HPEXPIRETIME <hash> {FIELDS}
HPTTL <hash> {FIELDS}
HRANDFIELD <hash> [<index> [WITHVALUES]]
HSCAN <hash> 0 {SCAN_OPTIONS} [NOVALUES]
HSET <hash> ({{<member> <value>}} | {{<member> <value>}} | <many_pairs>)
HSETEX <hash> [NX | XX] [FNX | FXX] [{EXPIRY} | KEEPTTL] FIELDS <count> {{<member> <value>}}
HSETNX <hash> <member> <value>
HSTRLEN <hash> <member>
HTTL <hash> {FIELDS}
HVALS <hash>
"""

LIST_TEMPLATES = f"""
BLMOVE <list> <list> {SIDE} {SIDE} <timeout>
BLMPOP <timeout> <count> {{<list>}} {SIDE} [COUNT <small>]
BLPOP {{<list>}} <timeout>
BRPOP {{<list>}} <timeout>
BRPOPLPUSH <list> <list> <timeout>
LINDEX <list> <index>
LINSERT <list> (BEFORE | AFTER) <member> <member>
LLEN <list>
LMOVE <list> <list> {SIDE} {SIDE}
LMPOP <count> {{<list>}} {SIDE} [COUNT <small>]
LPOP <list> [<small>]
LPOS <list> <member> [RANK <index>] [COUNT <small>] [MAXLEN <small>]
LPUSH <list> ({{<member>}} | {{<member>}} | <many_members>)
LPUSHX <list> {{<member>}}
LRANGE <list> <index> <index>
LREM <list> <index> <member>
LSET <list> <index> <value>
LTRIM <list> <index> <index>
RPOP <list> [<small>]
RPOPLPUSH <list> <list>
RPUSH <list> {{<member>}} {{<member>}}
RPUSH <list> {{<small>}} {{<small>}}
RPUSHX <list> {{<member>}}
SORT <list> [STORE <list> [BY nosort]] {SORT_OPTIONS}
SORT_RO (<list> | <set> | <zset>) {SORT_OPTIONS}
SORT_RO <list> BY <sort_pattern> {LIMIT} [DESC]
"""

SET_TEMPLATES = f"""
SADD <set> ({{<member>}} | {{<member>}} | <many_members>)
SADD <set> {{<small>}}
SCARD <set>
SDIFF {{<set>}}
SDIFFSTORE <set> {{<set>}}
SINTER {{<set>}}
SINTERCARD <count> {{<set>}} [LIMIT <small>]
SINTERSTORE <set> {{<set>}}
SISMEMBER <set> <member>
SMEMBERS <set>
SMISMEMBER <set> {{<member>}}
SMOVE <set> <set> <member>
SPOP <set> [<small>]
SRANDMEMBER <set> [<index>]
SREM <set> {{<member>}}
SSCAN <set> 0 {SCAN_OPTIONS}
SUNION {{<set>}}
SUNIONSTORE <set> {{<set>}}
"""

SORTED_SET_TEMPLATES = f"""
BZMPOP <timeout> <count> {{<zset>}} (MIN | MAX) [COUNT <small>]
BZPOPMAX {{<zset>}} <timeout>
BZPOPMIN {{<zset>}} <timeout>
ZADD <zset> [NX | XX] [GT | LT] [CH] [INCR] {{<score> <member>}}
ZADD <zset> ({{<score> <member>}} | {{<score> <member>}} | <many_pairs>)
ZADD <lexical> {{0 <member>}}
ZCARD <zset>
ZCOUNT <zset> <score_bound> <score_bound>
ZDIFF <count> {{<operand>}} [WITHSCORES]
ZDIFFSTORE <zset> <count> {{<operand>}}
ZINCRBY <zset> <score> <member>
ZINTER 2 <operand> <operand> {AGGREGATION} [WITHSCORES]
ZINTERCARD <count> {{<operand>}} [LIMIT <small>]
ZINTERSTORE <zset> 2 <operand> <operand> {AGGREGATION}
ZLEXCOUNT <lexical> <lexical_bound> <lexical_bound>
ZMPOP <count> {{<zset>}} (MIN | MAX) [COUNT <small>]
ZMSCORE <zset> {{<member>}}
ZPOPMAX <zset> [<small>]
ZPOPMIN <zset> [<small>]
ZRANDMEMBER <zset> [<index> [WITHSCORES]]
ZRANGE <zset> <index> <index> [REV] [WITHSCORES]
ZRANGE <zset> <score_bound> <score_bound> BYSCORE [REV] {LIMIT} [WITHSCORES]
ZRANGE <lexical> <lexical_bound> <lexical_bound> BYLEX [REV] {LIMIT}
ZRANGEBYLEX <lexical> <lexical_bound> <lexical_bound> {LIMIT}
ZRANGEBYSCORE <zset> <score_bound> <score_bound> [WITHSCORES] {LIMIT}
ZRANGESTORE <zset> <zset> (<index> <index> | <score_bound> <score_bound> BYSCORE {LIMIT}) [REV]
ZRANK <zset> <member> [WITHSCORE]
ZREM <zset> {{<member>}}
ZREMRANGEBYLEX <lexical> <lexical_bound> <lexical_bound>
ZREMRANGEBYRANK <zset> <index> <index>
ZREMRANGEBYSCORE <zset> <score_bound> <score_bound>
ZREVRANGE <zset> <index> <index> [WITHSCORES]
ZREVRANGEBYLEX <lexical> <lexical_bound> <lexical_bound> {LIMIT}
ZREVRANGEBYSCORE <zset> <score_bound> <score_bound> [WITHSCORES] {LIMIT}
ZREVRANK <zset> <member> [WITHSCORE]
ZSCAN <zset> 0 {SCAN_OPTIONS} [NOSCORES]
ZSCORE <zset> <member>
ZUNION 2 <operand> <operand> {AGGREGATION} [WITHSCORES]
ZUNIONSTORE <zset> 2 <operand> <operand> {AGGREGATION}
"""

GEO_TEMPLATES = f"""
GEOADD <geo> [NX | XX] [CH] {{<longitude> <latitude> <member>}}
GEODIST <geo> <member> <member> [<unit>]
GEOHASH <geo> {{<member>}}
GEOPOS <geo> {{<member>}}
GEORADIUS <geo> <longitude> <latitude> <distance> <unit> ({GEO_OPTIONS} | STORE <geo>)
GEORADIUS_RO <geo> <longitude> <latitude> <distance> <unit> {GEO_OPTIONS}
GEORADIUSBYMEMBER <geo> <origin> <distance> <unit> {GEO_OPTIONS}
GEORADIUSBYMEMBER_RO <geo> <origin> <distance> <unit> {GEO_OPTIONS}
GEOSEARCH <geo> {GEO_ORIGIN} {GEO_SHAPE} {GEO_OPTIONS}
GEOSEARCHSTORE <geo> <geo> {GEO_ORIGIN} {GEO_SHAPE} [ASC COUNT <small>]
"""

STREAM_TEMPLATES = """
XACK <stream> <group> {<id>}
XADD <stream> [NOMKSTREAM] [MAXLEN <large> | MINID <id>] <new_id> {<member> <value>}
XADD <stream> <new_id> <member> <value>
XAUTOCLAIM <stream> <group> <consumer> 0 <id_bound> [COUNT <small>] [JUSTID]
XCLAIM <stream> <group> <consumer> 0 {<id>} [RETRYCOUNT <small>] [FORCE] [JUSTID]
XDEL <stream> {<id>}
XGROUP CREATE <stream> <group> (0 | $ | <id>) [MKSTREAM]
XGROUP (CREATECONSUMER | DELCONSUMER) <stream> <group> <consumer>
XGROUP (DESTROY <stream> <group> | SETID <stream> <group> (0 | $ | <id>))
XINFO GROUPS <stream>
XLEN <stream>
XPENDING <stream> <group>
XRANGE <stream> <id_bound> <id_bound> [COUNT <small>]
XREAD [COUNT <small>] STREAMS (<stream> (<id> | $) | <stream> <stream> <id> <id>)
XREADGROUP GROUP <group> <consumer> [COUNT <small>] [NOACK] STREAMS <stream> (> | > | 0 | <id>)
XREVRANGE <stream> <id_bound> <id_bound> [COUNT <small>]
XSETID <stream> <id> [ENTRIESADDED <large>] [MAXDELETEDID <id>]
XTRIM <stream> (MAXLEN <large> | MINID <id>)
"""

SCRIPT_TEMPLATES = """
EVAL <script> 1 <string> <value> <integer>
EVAL_RO <script> 1 <string> <value> <integer>
EVAL <pattern_script> 0 <subject> <lua_pattern> <small>
"""

TEMPLATES_BY_FAMILY = {
    "string": STRING_TEMPLATES,
    "bitmap": BITMAP_TEMPLATES,
    "hyperloglog": HYPERLOGLOG_TEMPLATES,
    "key": KEY_TEMPLATES,
    "hash": HASH_TEMPLATES,
    "list": LIST_TEMPLATES,
    "set": SET_TEMPLATES,
    "sorted_set": SORTED_SET_TEMPLATES,
    "geo": GEO_TEMPLATES,
    "stream": STREAM_TEMPLATES,
    "script": SCRIPT_TEMPLATES,
}

SCRIPTS = [
    "return {KEYS[1], ARGV[1], tonumber(ARGV[2]), true, false, {ok = 'A'}}",
    "return redis.call('set', KEYS[1], ARGV[1], 'GET')",
    "return redis.pcall('incrby', KEYS[1], tonumber(ARGV[2]) % 1000)",
    "redis.call('append', KEYS[1], 'x') return redis.call('incr', KEYS[1])",
    "redis.setresp(3) return {redis.call('get', KEYS[1]), true, {double = 1.5}, {map = {a = 1}}}",
    "return {pcall(redis.call, 'lpush', KEYS[1])}",
    "return redis.error_reply('CODE ' .. #ARGV[1])",
    "error({err = 'CODE ' .. #ARGV[1]})",
    "return redis.sha1hex(ARGV[1])",
    "return cmsgpack.pack(ARGV[1], tonumber(ARGV[2]), {1.5, 0.1, {a = true}}, -#ARGV[1])",
    "return {cmsgpack.unpack(cmsgpack.pack({ARGV[1], tonumber(ARGV[2]) % 1e9}))}",
    "return struct.pack('>!4 b i2 <I4 d s c0', 1, -2, tonumber(ARGV[2]) % 1e9, 0.5, 'a', ARGV[1])",
    "return {struct.unpack('b >h <I3 c2', ARGV[1] .. '12345678')}",
    "return cjson.encode({#ARGV[1], tonumber(ARGV[2]) % 1e9, {a = cjson.null}})",
    "math.randomseed(#ARGV[1]) return {math.random(1000), math.random(-5, 5)}",
    "return {bit.tohex(#ARGV[1], -4), bit.bxor(#ARGV[1], 255), table.concat({unpack(ARGV)}, ',')}",
]

# ARGV holds a subject, a Lua pattern and a small integer.
PATTERN_SCRIPTS = [
    "return {pcall(string.find, ARGV[1], ARGV[2], ARGV[3] - 3)}",
    "return {pcall(string.match, ARGV[1], ARGV[2])}",
    "return {pcall(string.gsub, ARGV[1], ARGV[2], '<%0%1%%>', ARGV[3])}",
    "return {pcall(string.gsub, ARGV[1], ARGV[2], function(x) return x ~= 'a' and x .. x end)}",
    "return {pcall(string.gsub, ARGV[1], ARGV[2], {a = 'A', b = 2})}",
    "local t = {} pcall(function() for x in ARGV[1]:gmatch(ARGV[2]) do t[#t + 1] = x end end) "
    "return t",
]

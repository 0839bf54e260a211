#include <fmt/format.h>
#include <gmock/gmock.h>

#include "commands/scripting/script_header.h"
#include "commands/scripting/stored_code.h"
#include "unit/commands/command_fixture.h"

namespace keelkv::commands {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class ScriptingTest : public CommandTest {
 protected:
  ScriptingTest() { environment_.settings.script_timeout = std::chrono::minutes(5); }

  std::string evaluate(const std::string& source) {
    return execute_arguments({"EVAL", source, "0"});
  }

  std::string execute_by_sha(const std::string& source) {
    return execute_arguments({"EVALSHA", scripting::compute_sha1_hex(source), "0"});
  }

  // The new engine has only what the shard stores, as after a failover.
  void replace_engine() { environment_.script_engine = std::make_unique<ScriptEngine>(); }
};

TEST_F(ScriptingTest, ConvertsValuesInBothDirections) {
  EXPECT_EQ(execute("EVAL 'return {KEYS[1], ARGV[1], 2.9, true, false, {ok=\"A\"}, nil, 1}' 1 k v"),
            R"(["k", "v", 2, 1, nil, A])");
  EXPECT_EQ(evaluate("redis.call('set', 'k', 2^53) return redis.call('mget', 'k', 'none')"),
            R"(["9007199254740992", nil])");
  protocol_ = resp::Protocol::kResp3;
  EXPECT_EQ(
      evaluate(
          "redis.setresp(3) redis.call('hset', 'h', 'f', 1) return redis.call('hgetall', 'h')"),
      R"({"f": "1"})");
}

TEST_F(ScriptingTest, AnErrorNamesItsLineAndKeepsEarlierWrites) {
  EXPECT_EQ(evaluate("redis.call('set', 'k', 'v')\nredis.call('incr', 'k')"),
            "-ERR value is not an integer or out of range script: on @user_script:2.");
  EXPECT_EQ(execute("GET k"), R"("v")");
  EXPECT_THAT(evaluate("return ("), StartsWith("-ERR Error compiling script"));
}

TEST_F(ScriptingTest, CommandsAreCheckedBeforeTheyRun) {
  EXPECT_THAT(evaluate("return redis.call('get', 'denied')"), StartsWith("-NOPERM"));
  EXPECT_THAT(evaluate("return redis.call('eval', 'return 1', 0)"),
              HasSubstr("not allowed from script"));
  EXPECT_THAT(execute("EVAL_RO \"return redis.call('del', 'k')\" 0"),
              HasSubstr("read-only scripts"));
  EXPECT_EQ(evaluate("return redis.call('blpop', 'list', 0)"), "nil");
  uses_replica_ = true;
  EXPECT_THAT(evaluate("return redis.call('del', 'k')"), StartsWith("-READONLY"));
}

TEST_F(ScriptingTest, TheMemoryLimitStopsOnlyTheFirstWrite) {
  environment_.is_memory_full = true;
  EXPECT_THAT(evaluate("return redis.call('set', 'k', 1)"), StartsWith("-OOM"));
  EXPECT_EQ(evaluate("redis.call('del', 'k') return redis.call('set', 'k', 1)"), "OK");
  EXPECT_THAT(evaluate("#!lua\nreturn 1"), StartsWith("-OOM"));
  EXPECT_EQ(evaluate("#!lua flags=allow-oom\nreturn redis.call('set', 'k', 1)"), "OK");
}

TEST_F(ScriptingTest, ScriptsAndFunctionsSurviveFailoverAndFlushAll) {
  execute("SCRIPT LOAD 'return 1'");
  evaluate("return 2");
  execute_arguments({"FUNCTION", "LOAD",
                     "#!lua name=lib\nserver.register_function{function_name='Three', "
                     "callback=function() return 3 end, flags={'no-writes'}}"});
  execute("FLUSHALL");
  replace_engine();
  uses_replica_ = true;
  EXPECT_EQ(execute_by_sha("return 1"), "1");
  EXPECT_EQ(execute_by_sha("return 2"), "2");
  EXPECT_EQ(execute("FCALL_RO three 0"), "3");
}

TEST_F(ScriptingTest, OnlyTheFirstEvalOfAReadOnlyScriptWrites) {
  evaluate("return 1");
  EXPECT_GT(effects_bytes_, 0);
  evaluate("return 1");
  EXPECT_EQ(effects_bytes_, 0);
}

TEST_F(ScriptingTest, GeneratedScriptsDisplaceEachOtherButNotLoadedOnes) {
  evaluate("return 'loaded'");
  execute("SCRIPT LOAD \"return 'loaded'\"");
  for (std::size_t index = 0; index <= scripting::kMaxEvaluatedScriptCount; ++index) {
    evaluate(fmt::format("return {}", index));
  }
  EXPECT_THAT(execute_by_sha("return 0"), StartsWith("-NOSCRIPT"));
  EXPECT_EQ(execute_by_sha("return 1"), "1");
  EXPECT_EQ(execute_by_sha("return 'loaded'"), R"("loaded")");
  execute("SCRIPT FLUSH");
  EXPECT_THAT(execute_by_sha("return 'loaded'"), StartsWith("-NOSCRIPT"));
}

TEST_F(ScriptingTest, AReplicaCachesTheScriptsThatItCannotStore) {
  uses_replica_ = true;
  execute("SCRIPT LOAD 'return 1'");
  EXPECT_EQ(execute_by_sha("return 1"), "1");
  execute("SCRIPT FLUSH");
  EXPECT_THAT(execute_by_sha("return 1"), StartsWith("-NOSCRIPT"));
}

TEST_F(ScriptingTest, ReplacingALibraryRemovesItsOldFunctions) {
  const auto load_library = [&](std::string_view library, std::string_view function) {
    return execute_arguments(
        {"FUNCTION", "LOAD", "REPLACE",
         fmt::format("#!lua name={}\nredis.register_function('{}', function(keys, arguments) "
                     "return {{keys[1], arguments[1]}} end)",
                     library, function)});
  };
  EXPECT_EQ(load_library("first", "old"), R"("first")");
  EXPECT_EQ(load_library("second", "OLD"), "-ERR Function OLD already exists");
  EXPECT_EQ(load_library("first", "new"), R"("first")");
  EXPECT_EQ(execute("FCALL old 0"), "-ERR Function not found");
  EXPECT_EQ(execute("FCALL new 1 k v"), R"(["k", "v"])");
  EXPECT_EQ(execute("FUNCTION DELETE first"), "OK");
  EXPECT_EQ(execute("FUNCTION LIST"), "[]");
}

TEST_F(ScriptingTest, FunctionRestoreLoadsAllLibrariesOrNone) {
  for (const std::string name : {"first", "second"}) {
    execute_arguments(
        {"FUNCTION", "LOAD",
         fmt::format("#!lua name={0}\nredis.register_function('{0}', function() return 1 end)",
                     name)});
  }
  const std::string payload = execute_for_reply({"FUNCTION", "DUMP"})->text;
  execute("FUNCTION DELETE first");
  EXPECT_EQ(execute_arguments({"FUNCTION", "RESTORE", payload}),
            "-ERR Library 'second' already exists");
  EXPECT_EQ(effects_bytes_, 0);
  EXPECT_EQ(execute_arguments({"FUNCTION", "RESTORE", payload, "REPLACE"}), "OK");
  EXPECT_EQ(execute("FCALL first 0"), "1");
}

TEST_F(ScriptingTest, RunawayScriptsAreStoppedAndUndone) {
  environment_.settings.script_timeout = std::chrono::milliseconds(20);
  for (const std::string loop : {
           "while true do end",
           "while true do pcall(function() while true do end end) end",
           "xpcall(function() while true do end end, function() while true do end end)",
           "while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
           "while true do redis.pcall('incr', 'k') end",
           "string.find(string.rep('a', 10000), '.-.-.-.-.-.-b')",
           "while true do string.rep('', 2^31 - 1) end",
           "local t = {} t[1] = t t[2] = t return t",
           "local t = {} for i = 1, 8 do t[i] = t end return cmsgpack.pack(t)",
       }) {
    EXPECT_THAT(evaluate("redis.call('set', 'k', 1) " + loop), HasSubstr("longer than 20 ms"))
        << loop;
    EXPECT_EQ(execute("EXISTS k"), "0") << loop;
  }
  EXPECT_EQ(execute("EVAL 'return 1' 0"), "1");
}

TEST_F(ScriptingTest, ExceedingTheHeapOrRecordLimitUndoesTheScript) {
  EXPECT_THAT(
      evaluate("redis.call('set', 'k', 1) local s = string.rep('x', 2^20) "
               "for i = 1, 3 do pcall(function() s = s..s..s..s..s..s..s..s..s..s end) end"),
      HasSubstr("bytes of Lua memory"));
  environment_.settings.max_effects_bytes = 10'000;
  EXPECT_THAT(evaluate("for i = 1, 1e6 do redis.pcall('rpush', 'k', i) end"),
              HasSubstr("log record exceeds 10000 bytes"));
  EXPECT_EQ(execute("EXISTS k"), "0");
}

TEST_F(ScriptingTest, ALargeScriptLeavesNoGarbageForLaterOnes) {
  EXPECT_EQ(
      evaluate(
          "local s, t = string.rep('x', 2^20), {} for i = 1, 200 do t[i] = s .. i end return #t"),
      "200");
  EXPECT_LT(environment_.script_engine->get_heap_bytes(), 1 << 20);
}

TEST_F(ScriptingTest, NoFileProcessOrBytecodeFacilityExists) {
  for (const std::string name : {"io", "package", "require", "module", "debug", "dofile",
                                 "loadfile", "print", "getfenv", "setfenv", "newproxy"}) {
    EXPECT_THAT(evaluate("return " + name), HasSubstr("nonexistent global variable"));
  }
  EXPECT_EQ(
      evaluate(
          "local names = {} for name in pairs(os) do names[#names + 1] = name end return names"),
      R"(["clock"])");
  EXPECT_THAT(evaluate("return select(2, loadstring(string.dump(function() end)))"),
              HasSubstr("bytecode"));
  EXPECT_THAT(
      evaluate("local code = string.dump(function() end) "
               "return select(2, load(function() local piece = code code = nil return piece end))"),
      HasSubstr("bytecode"));
  EXPECT_THAT(evaluate("\x1bLuaQ"), HasSubstr("bytecode"));
}

TEST_F(ScriptingTest, ScriptsCannotChangeSharedState) {
  for (const std::string statement :
       {"x = 1", "redis = nil", "string.len = nil", "rawset(_G, 'x', 1)", "setmetatable(math, nil)",
        "table.insert(math, 1)", "getmetatable('').__index = {}",
        "getmetatable('').__index.len = nil", "getmetatable(_G).__index = {}",
        "select(2, pairs(math)).pi = 3", "loadstring('x = 1')()",
        "coroutine.wrap(function() loadstring('x = 1')() end)()"}) {
    EXPECT_THAT(evaluate(statement), HasSubstr("Attempt to modify a readonly table")) << statement;
  }
}

TEST_F(ScriptingTest, LibraryArgumentsFromLuaAdvisoriesAreHarmless) {
  EXPECT_THAT(evaluate("return unpack({1}, 0, 2147483647)"), HasSubstr("too many results"));
  EXPECT_EQ(evaluate("return bit.tohex(65535, -2147483648)"), R"("0000FFFF")");
  EXPECT_THAT(evaluate("return struct.pack('>I99999999999', 1)"),
              HasSubstr("integral size overflow"));
  EXPECT_THAT(evaluate("return struct.unpack('bc0', '\\255')"), HasSubstr("data string too short"));
  EXPECT_THAT(evaluate("return cmsgpack.unpack(string.rep('\\145', 1e5))"),
              HasSubstr("Too many nested"));
  EXPECT_THAT(evaluate("return cjson.decode(string.rep('[', 1e5))"), HasSubstr("too many nested"));
  EXPECT_THAT(evaluate("cjson.new().decode_max_depth(1e9)"), HasSubstr("between 1 and 1000"));
  EXPECT_THAT(evaluate("local t = {string.rep('x', 2^20)} for i = 1, 40 do t = {t, t} end return "
                       "cjson.encode(t)"),
              HasSubstr("may exceed"));
  EXPECT_THAT(evaluate("return string.find(string.rep('a', 1e6), string.rep('.?', 1e6))"),
              HasSubstr("pattern too complex"));
  EXPECT_THAT(evaluate("table.insert({}, -2^31, 1)"), HasSubstr("position out of bounds"));
  EXPECT_THAT(evaluate("local t = {} t[1] = t return t"), HasSubstr("reached lua stack limit"));
  EXPECT_THAT(evaluate("local function f() return 1 + f() end return f()"),
              HasSubstr("stack overflow"));
}

TEST_F(ScriptingTest, PatternFunctionsFollowLua) {
  EXPECT_EQ(evaluate("return {string.find('a.b=(c(d))', '(%w)%.()b=(%b())')}"),
            R"x([1, 10, "a", 3, "(c(d))"])x");
  EXPECT_EQ(evaluate("return {string.gsub('hello world', '%f[%w](%w)(%w*)', '%2%1')}"),
            R"(["elloh orldw", 2])");
  EXPECT_EQ(evaluate("return {('abc'):gsub('', '-')}"), R"(["-a-b-c-", 4])");
  EXPECT_EQ(evaluate("local t = {} for k, v in ('a=1,b=2'):gmatch('([^=,]+)=(%d)') do t[#t + 1] = "
                     "v .. k end return t"),
            R"(["1a", "2b"])");
}

TEST_F(ScriptingTest, EncodersRoundTrip) {
  EXPECT_EQ(evaluate("return {cmsgpack.unpack(cmsgpack.pack({1, -200, 'a', {70000}}, -2^40))}"),
            R"([[1, -200, "a", [70000]], -1099511627776])");
  EXPECT_EQ(evaluate("return {struct.unpack('>!4 b i2 s Bc0', struct.pack('>!4 b i2 s Bc0', -1, "
                     "258, 'x', 2, 'yz'))}"),
            R"([-1, 258, "x", "yz", 10])");
  EXPECT_EQ(evaluate("return cjson.encode(cjson.decode('[1,{\"a\":null}]'))"),
            R"("[1,{"a":null}]")");
}

}  // namespace
}  // namespace keelkv::commands

# A deeply nested TOML key crashed a node

[thread-stacks-and-limits.md](thread-stacks-and-limits.md) supersedes this fix.

**Found by** an independent model tester of limits and bad input.

**Symptom.** `KEELKV ADD-NODE` with a key of a million dotted parts ended the node that received it.

**Cause.** toml++ limits nested values, but not the tables that the dots of a key create, and it visits and destroys them recursively.

**Fix.** A configuration with more than 32,768 dots is refused before parsing. A limit for each line would refuse a long inline array of nodes,
and a limit for each key would need a second TOML lexer.

**Tests.** `process/deeply_nested_configuration_crashes_node`, `Configuration.RefusesDeeplyNestedKeys`.

**Cost.** A file is limited to about 3,000 nodes with three IPv4 addresses each.

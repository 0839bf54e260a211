# An environment variable overrode its option in `keelkv cluster`

**Found by** a model that followed the manual as an operator.

**Symptom.** With `KEELKV_PASSWORD_FILE` set, `keelkv cluster status --password-file FILE` sent the variable's password. The TLS options were ignored likewise.

**Cause.** All subcommands of `cluster` shared one `ConnectionOptions`. CLI11 2.1 also reads the environment for the subcommands that were not invoked, and their callbacks overwrote the option's value.

**Fix.** Each subcommand has its own `ConnectionOptions`. No other option with a variable is shared between subcommands.

**Test.** `test_option_overrides_its_environment_variable`.

**Cost.** None.

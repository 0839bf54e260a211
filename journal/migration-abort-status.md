# The import exited with 0 after an abort

**Found by** an independent model tester of import and migration.

**Symptom.** `import --follow` printed "The migration has ended" although its copy had been deleted.

**Cause.** The import polls the control entry, which is absent after a cutover and after an abort.

**Fix.** An abort first stores the migration's ID in the control entry of slot 1, which nodes of 0.3.0 accept too.

**Tests.** `migration/aborted_import_exits_with_zero`.

**Cost.** One hidden entry remains after an abort.

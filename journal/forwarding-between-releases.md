# Bug: a gateway and a primary of different releases could not communicate

[version-floor.md](version-floor.md) supersedes the parts about writing for, or running beside, release 0.3, and removed or replaced their tests.

**Found by** a model review of the changes since release 0.3.0, before they were released.

**Symptom.** In a rolling upgrade, the clients of a site address got `CLUSTERDOWN` whenever their gateway and the primary ran different releases.

**Cause.** Five changes of the link had no version. A new item type renumbered the later ones. The placement message gained two fields, and the connecting side sent it too.
The accepting side refused even stream numbers, which release 0.3 uses. The gateway sent probes, and read the `value` of a reply's part as a size, where release 0.3 sends an LSN.

**Fix.** The released item types have their numbers again, and the accepting side's placement has its released layout. Connections are shared only from cluster version 3 on.
A primary names its newest version in a field of `kStreamOpened` that release 0.3 ignores, and a gateway uses the new items and fields only with such a primary.
This is decided for each stream and not for each connection, because a proxy between the two can run either release.

**Tests.** `test_forwarding.py::test_gateway_and_primary_of_different_releases_work_together` and `LinkTest.AcceptsTheEvenStreamNumbersOfRelease03`.

**Cost.** Until the upgrade is finalized, two workers use one connection for each direction. With a primary of release 0.3, a gateway has no limit for the requests on their way, and closes blocked clients as that release does.

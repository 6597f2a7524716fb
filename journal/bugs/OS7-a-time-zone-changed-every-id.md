# OS7: a change of the machine's time zone changed every id that was a `timestamptz`

**Fixed.**

- **Found by:** a review of 43dbbf6a against outside programs.
- **Showed:** with `created AS id`, a side that restarted in another zone put every account on hold.
- **Cause:** the driver gives an instant in the process's zone, and it was printed with that offset.
- **Fix:** it is read in UTC, or in the zone that `connect` names. MySQL's `loc=Local` means UTC.
- **Cost:** a site with such ids, on machines that are not in UTC, must name its zone before the upgrade. If it forgets, the accounts go on hold, and nothing is lost.
  We weighed accepting either spelling of an instant, but an account would then keep the one that depends on the machine.
- **A second reading:** a zone that only PostgreSQL knows, such as `timezone=utc`, kept a server from starting, whatever its ids. Now only a query whose id is an instant fails.
  The container has no files of zones, so the program now has its own.
- **Test:** `TestAnIDThatIsATimeIsTheSameInAnyZone`, `TestAZoneThatOnlyPostgreSQLKnowsMattersOnlyToIDs`.

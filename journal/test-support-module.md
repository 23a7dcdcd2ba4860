# The simulator and its fixtures as modules

The simulator was a program under `src/test`, and took the simulated disk, network and clock from
the server's test jar. NullAway did not check either, and the simulator depended on all tests of the
server.

The fixtures implement the server's interfaces, and the server's own tests use them. Maven rejects
a cycle between modules even when one edge has the test scope.

| Option | Outcome |
|---|---|
| Move the server's tests to a module of their own | Acyclic, but separates the tests from the package-private code that they test |
| Move `runtime` to a module below both | Does not cover the fixtures for metadata and for log damage |
| `test-support` depends on the server, whose tests compile its sources | Chosen: one definition of each fixture, compiled twice |

The scripted scenarios are JUnit tests and stay in `simulator/src/test`. `bin/simulate --mutations`
loads them by name.

# A moved installation does not start

A copy of a build, start-up cache included, stopped starting once the original was rebuilt. Its storage nodes ended with `ClassNotFoundException` for a class
that only the newer build had.

`Preloading` lists a module's classes from its jar, which it found by the code source of one class. The JVM accepts a cache whose jars have all moved
together, but its classes keep the code source that they had when the cache was made. So the copy listed the original's jars.

It now asks the class loader where the class's file is. `MovedInstallationTest` unpacks a release, makes its cache, moves the folder and starts a cluster.

# Private libraries for the Python module

`create_table` crashed the interpreter in a conda-forge environment whose pyarrow 23.0.1 loads libprotobuf 35, while the module
links libprotobuf 33.

Both libraries have their own soname and are loaded with `RTLD_LOCAL`, which seemed enough. But `LD_DEBUG=bindings` showed 11 bindings from
version 33 to version 35, among them the parser's function tables. All are `STB_GNU_UNIQUE` symbols, of which the dynamic linker keeps one per process.
The same trace showed a second kind of sharing: equal sonames gave the module the environment's Arrow, OpenSSL and libstdc++, and put
the toolchain's libparquet where pyarrow would later find it.

| Option | Verdict |
|---|---|
| Hide the module's symbols, or `RTLD_DEEPBIND` | The clash is between two dependencies, and unique symbols ignore the lookup scope |
| Rename the files, as wheel tools do | The two libprotobufs already have different names |
| Link statically | The toolchain has no static Protobuf, Abseil or Arrow |
| Isolate only Protobuf | Leaves Arrow, OpenSSL and libstdc++ to whichever version loads first |
| Copy every library, and rename its file and all its symbols with `patchelf` | Chosen, and the only one that was built |

Rows already crossed to pyarrow as Arrow C streams, so a second Arrow needed no code change. Only Python, glibc and `libgcc_s` stay shared.
The build does the renaming, so every Python test runs the module that users get. The conda package turns it off, because its
environment has one version of each library.

| Cost | Before | After |
|---|---|---|
| CPU time of `import nyala` with pyarrow, three alternating runs on a loaded machine | 0.13 to 0.20 s | 0.22 to 0.24 s |
| Resident memory after it | 75 MiB | 124 MiB |
| Private libraries on disk | | 124 MiB, with the cloud clients on which libarrow depends |

`tests/process/python/test_library_isolation.py` checks every binding of a process. The toolchain has only one Protobuf, so the
crash itself was repeated in a separate environment.

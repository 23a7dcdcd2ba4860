/** The file system as interfaces, which the simulator replaces. Its operations block. */
@NullMarked
package io.purgedb.runtime.io;

import org.jspecify.annotations.NullMarked;

/** The data and the clients of {@code bin/scenario clinics}. They check every answer. */
@NullMarked
package io.purgedb.system.clinics;

import org.jspecify.annotations.NullMarked;

/** Map and reduce views: indexes in term order with any number of rows for each document. */
package io.purgedb.index.view;

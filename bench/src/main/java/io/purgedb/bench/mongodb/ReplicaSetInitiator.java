package io.purgedb.bench.mongodb;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import java.util.List;
import java.util.stream.IntStream;
import org.bson.Document;

/** Forms a replica set from running servers, since conda-forge's build has no shell. */
public final class ReplicaSetInitiator {
  private ReplicaSetInitiator() {}

  /** The arguments are the set's name, then {@code host:port} of each member. */
  public static void main(String[] arguments) {
    List<Document> members =
        IntStream.range(1, arguments.length)
            .mapToObj(index -> new Document("_id", index).append("host", arguments[index]))
            .toList();
    try (MongoClient client = MongoClients.create(MongoDbDriver.URL_PREFIX + arguments[1])) {
      Document config = new Document("_id", arguments[0]).append("members", members);
      client.getDatabase("admin").runCommand(new Document("replSetInitiate", config));
    }
  }
}

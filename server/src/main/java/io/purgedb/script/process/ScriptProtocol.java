package io.purgedb.script.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The messages on the standard input and output of a child process. */
final class ScriptProtocol {
  record Batch(Script script, List<byte[]> inputs) {}

  static final int BUFFER_BYTES = 64 << 10;

  private ScriptProtocol() {}

  static void writeBatch(DataOutputStream output, Batch batch) throws IOException {
    output.writeLong(batch.script.databaseId());
    output.writeUTF(batch.script.kind().name());
    writeBytes(output, batch.script.source().getBytes(UTF_8));
    writeBytes(output, batch.script.modules().getBytes(UTF_8));
    output.writeInt(batch.inputs.size());
    for (byte[] input : batch.inputs) {
      writeBytes(output, input);
    }
    output.flush();
  }

  static Batch readBatch(DataInputStream input) throws IOException {
    Script script =
        new Script(
            input.readLong(),
            Script.Kind.valueOf(input.readUTF()),
            new String(readBytes(input), UTF_8),
            new String(readBytes(input), UTF_8));
    List<byte[]> inputs = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      inputs.add(readBytes(input));
    }
    return new Batch(script, inputs);
  }

  static void writeResults(DataOutputStream output, List<ScriptResult> results) throws IOException {
    output.writeInt(results.size());
    for (ScriptResult result : results) {
      output.writeUTF(result.status().name());
      writeBytes(output, result.output());
    }
    output.flush();
  }

  static List<ScriptResult> readResults(DataInputStream input) throws IOException {
    List<ScriptResult> results = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      results.add(new ScriptResult(ScriptResult.Status.valueOf(input.readUTF()), readBytes(input)));
    }
    return results;
  }

  private static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  private static byte[] readBytes(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }
}

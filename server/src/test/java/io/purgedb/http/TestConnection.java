package io.purgedb.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** An HTTP client that controls every byte that it sends. */
public final class TestConnection implements AutoCloseable {
  public record Reply(int status, Map<String, String> headers, String text) {
    public JsonNode parseJson() {
      return Json.parse(text.getBytes(UTF_8));
    }

    public String getString(String name) {
      return parseJson().required(name).stringValue();
    }

    /** Returns the status and the error name, such as {@code 409 conflict}. */
    public String getError() {
      return status + " " + getString("error");
    }
  }

  private final Socket socket;
  private final InputStream input;

  TestConnection(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Returns an authorized request head. */
  public static String formatHead(String method, String target, String... headers) {
    StringBuilder head = new StringBuilder(method + " " + target + " HTTP/1.1\r\nHost: test\r\n");
    head.append("Authorization: ").append(TestServer.AUTHORIZATION).append("\r\n");
    for (String header : headers) {
      head.append(header).append("\r\n");
    }
    return head.append("\r\n").toString();
  }

  public Reply sendRequest(String method, String target, String... headers) throws IOException {
    writeText(formatHead(method, target, headers));
    return method.equals("HEAD") ? readHead() : readReply();
  }

  public Reply sendJson(String method, String target, String json) throws IOException {
    return sendBody(method, target, json.getBytes(UTF_8), "Content-Type: application/json");
  }

  public Reply sendBody(String method, String target, byte[] body, String headers)
      throws IOException {
    writeText(formatHead(method, target, headers, "Content-Length: " + body.length));
    writeBytes(body);
    return readReply();
  }

  public void writeText(String text) throws IOException {
    writeBytes(text.getBytes(UTF_8));
  }

  public void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  public void writeChunk(byte[] chunk) throws IOException {
    writeText(Integer.toHexString(chunk.length) + "\r\n");
    writeBytes(chunk);
    writeText("\r\n");
  }

  public Reply readHead() throws IOException {
    int status = Integer.parseInt(readLine(), 9, 12, 10);
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] parts = line.split(": ", 2);
      headers.put(parts[0], parts[1]);
    }
    return new Reply(status, headers, "");
  }

  public Reply readReply() throws IOException {
    Reply head = readHead();
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    if (head.headers().containsKey("Transfer-Encoding")) {
      for (byte[] chunk = readChunk(); chunk.length > 0; chunk = readChunk()) {
        body.write(chunk);
      }
    } else if (head.headers().containsKey("Content-Length")) {
      body.write(input.readNBytes(Integer.parseInt(head.headers().get("Content-Length"))));
    }
    return new Reply(head.status(), head.headers(), body.toString(UTF_8));
  }

  public byte[] readChunk() throws IOException {
    byte[] chunk = input.readNBytes(Integer.parseInt(readLine(), 16));
    readLine();
    return chunk;
  }

  /** Blocks until the server closes the connection. */
  public String readToEnd() throws IOException {
    return new String(input.readAllBytes(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.write(next);
    }
    return line.toString(ISO_8859_1).stripTrailing();
  }
}

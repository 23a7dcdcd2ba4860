package io.purgedb.simulator.mutation;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Loads all project classes anew, with the patched ones in place of the originals. */
final class MutantClassLoader extends ClassLoader {
  private final Map<String, ByteArrayOutputStream> patchedClasses = new HashMap<>();

  MutantClassLoader(SourceMutation rule) throws IOException {
    super(MutantClassLoader.class.getClassLoader());
    JavaCompiler compiler = ToolProvider.getSystemJavaCompiler();
    StringWriter diagnostics = new StringWriter();
    List<String> options =
        List.of("-proc:none", "-classpath", System.getProperty("java.class.path"));
    try (JavaFileManager files =
        new OutputCapture(compiler.getStandardFileManager(null, null, null))) {
      if (!compiler.getTask(diagnostics, files, null, options, null, patchSources(rule)).call()) {
        throw new IllegalStateException(
            "the patches of " + rule + " do not compile: " + diagnostics);
      }
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.purgedb.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      if (loaded != null) {
        return loaded;
      }
      byte[] bytes =
          patchedClasses.containsKey(name)
              ? patchedClasses.get(name).toByteArray()
              : readOriginal(name);
      return defineClass(name, bytes, 0, bytes.length);
    }
  }

  private byte[] readOriginal(String name) throws ClassNotFoundException {
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      return input.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static List<JavaFileObject> patchSources(SourceMutation rule) throws IOException {
    Path root = Path.of(System.getProperty("purgedb.home"), "server/src/main/java/io/purgedb");
    Map<Path, String> sources = new HashMap<>();
    for (RemovedRule.Patch patch : rule.patches()) {
      Path path = root.resolve(patch.sourceName() + ".java");
      String source = sources.containsKey(path) ? sources.get(path) : Files.readString(path);
      int index = source.indexOf(patch.text());
      if (index < 0 || index != source.lastIndexOf(patch.text())) {
        throw new IllegalStateException(
            "update the mutation %s: %s must contain \"%s\" exactly once"
                .formatted(rule, path, patch.text()));
      }
      sources.put(path, source.replace(patch.text(), patch.replacement()));
    }
    List<JavaFileObject> files = new ArrayList<>();
    sources.forEach(
        (path, source) -> files.add(SimpleJavaFileObject.forSource(path.toUri(), source)));
    return files;
  }

  private final class OutputCapture extends ForwardingJavaFileManager<JavaFileManager> {
    OutputCapture(JavaFileManager delegate) {
      super(delegate);
    }

    @Override
    public JavaFileObject getJavaFileForOutput(
        Location location, String className, JavaFileObject.Kind kind, FileObject sibling) {
      return new SimpleJavaFileObject(URI.create("memory:/" + className), kind) {
        @Override
        public OutputStream openOutputStream() {
          return patchedClasses.computeIfAbsent(className, _ -> new ByteArrayOutputStream());
        }
      };
    }
  }
}

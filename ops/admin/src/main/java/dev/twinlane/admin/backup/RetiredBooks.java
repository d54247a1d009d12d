package dev.twinlane.admin.backup;

import dev.twinlane.wire.Deployment;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Carries the shares of a retired strategy into a new cluster. Only code can be deployed, so an
 * {@link IdleStrategy} starts with them and is retired in turn.
 */
public final class RetiredBooks {
  private static final long STATE_BYTES = 1 << 20;

  public static final String CLASS_NAME = IdleStrategy.class.getName();

  private RetiredBooks() {}

  public static Path writeJar(Path file) throws IOException {
    String name = CLASS_NAME.replace('.', '/') + ".class";
    try (ZipOutputStream jar = new ZipOutputStream(Files.newOutputStream(file));
        InputStream code = RetiredBooks.class.getResourceAsStream("/" + name)) {
      jar.putNextEntry(new ZipEntry(name));
      Objects.requireNonNull(code).transferTo(jar);
    }
    return file;
  }

  public static Deployment of(
      Deployment retired, String jarHash, List<Deployment.Carried> positions) {
    return new Deployment(
            retired.strategy(),
            retired.name(),
            retired.lane(),
            retired.home(),
            retired.worker(),
            jarHash,
            CLASS_NAME,
            Map.of(),
            retired.symbols(),
            STATE_BYTES,
            retired.limits())
        .with(draft -> draft.carry(positions));
  }
}

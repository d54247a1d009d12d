package dev.twinlane.host;

import static dev.twinlane.host.CertificateFiles.certificateFile;
import static dev.twinlane.host.CertificateFiles.keyFile;

import dev.twinlane.io.BadInputException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;

/** Who a process is: its cluster, its name, and the TLS 1.3 credentials that prove them. */
public final class Identity {
  private static final String PROTOCOL = "TLSv1.3";

  /** Checking a certificate takes milliseconds, which an agent's thread cannot spare. */
  private static final Executor HANDSHAKES =
      Executors.newSingleThreadExecutor(
          task ->
              new DefaultThreadFactory("handshakes", true)
                  .newThread(
                      () -> {
                        OwnCores.leave();
                        task.run();
                      }));

  private final int clusterId;
  private final long endMs;
  private final SslContext server;
  private final SslContext client;
  private volatile Set<String> revoked = Set.of();

  /** Reads what {@link Certificates} wrote for one name, or throws {@link BadInputException}. */
  public Identity(Path directory, int clusterId, String name) {
    this.clusterId = clusterId;
    Path authorityFile = certificateFile(directory, CertificateFiles.AUTHORITY);
    Path certificateFile = certificateFile(directory, name);
    X509Certificate authority = readCertificate(authorityFile);
    X509Certificate own = readCertificate(certificateFile);
    if (!nameIn(own).equals(name)) {
      throw new BadInputException(certificateFile + ": it names " + nameIn(own) + ", not " + name);
    }
    try {
      own.verify(authority.getPublicKey());
      own.checkValidity();
    } catch (CertificateExpiredException | CertificateNotYetValidException e) {
      // After a power cut the clock may be wrong for a while, so this is no mistake of the user's.
      throw new UncheckedIOException(
          new IOException(
              certificateFile
                  + ": it is not valid at this machine's time, "
                  + Instant.now()
                  + ": "
                  + e.getMessage()));
    } catch (GeneralSecurityException e) {
      throw new BadInputException(
          certificateFile + ": it is not valid under " + authorityFile + ": " + e.getMessage());
    }
    endMs =
        Math.min(
            own.getNotAfter().toInstant().toEpochMilli(),
            authority.getNotAfter().toInstant().toEpochMilli());
    PrivateKey key = readKey(directory, name, own);
    try {
      server =
          SslContextBuilder.forServer(key, own)
              .trustManager(authority)
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(PROTOCOL)
              .build();
      // A dialer compares the certificate's name with the node's, so host names play no part.
      client =
          SslContextBuilder.forClient()
              .keyManager(key, own)
              .trustManager(authority)
              .endpointIdentificationAlgorithm(null)
              .protocols(PROTOCOL)
              .build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns when its certificate or the authority's runs out, on the wall clock. */
  public long endMs() {
    return endMs;
  }

  /** Refuses peers whose certificates have these serials, and soon closes their links. */
  public void revoke(Collection<String> serials) {
    revoked = Set.copyOf(serials);
  }

  boolean isRevoked(String serial) {
    return revoked.contains(serial);
  }

  static X509Certificate readCertificate(Path file) {
    return read(file, "certificate", Identity::certificate);
  }

  static PrivateKey readKey(Path directory, String name, X509Certificate own) {
    return read(
        keyFile(directory, name),
        "key for " + certificateFile(directory, name),
        der -> key(der, own));
  }

  int clusterId() {
    return clusterId;
  }

  SslHandler newHandler(ByteBufAllocator allocator, boolean dialing) {
    SslHandler handler = (dialing ? client : server).newHandler(allocator, HANDSHAKES);
    handler.setHandshakeTimeoutMillis(0); // the silence limit covers it
    return handler;
  }

  static String nameIn(X509Certificate certificate) {
    return certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", "");
  }

  private static X509Certificate certificate(byte[] der) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  private static PrivateKey key(byte[] der, X509Certificate certificate)
      throws GeneralSecurityException {
    PrivateKey key = KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
    Signature signature = Signature.getInstance("SHA256withECDSA");
    signature.initSign(key);
    byte[] proof = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    if (!signature.verify(proof)) {
      throw new GeneralSecurityException("the key belongs to another certificate");
    }
    return key;
  }

  private static <T> T read(Path file, String what, Parser<T> parser) {
    try {
      String pem = Files.readString(file, StandardCharsets.ISO_8859_1);
      return parser.parse(Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", "")));
    } catch (IOException e) {
      throw new BadInputException("cannot read " + Failures.reason(e));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new BadInputException(file + ": it is not a valid " + what);
    }
  }

  private interface Parser<T> {
    T parse(byte[] der) throws GeneralSecurityException;
  }
}

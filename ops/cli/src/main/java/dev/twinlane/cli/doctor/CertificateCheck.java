package dev.twinlane.cli.doctor;

import dev.twinlane.host.CertificateFiles;
import dev.twinlane.host.Certificates;
import dev.twinlane.host.WebTls;
import dev.twinlane.io.Names;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/** What is left to check of credentials that load: how long they last, and who can read keys. */
final class CertificateCheck {
  static final String SUBJECT = "certificate";

  private CertificateCheck() {}

  static List<Finding> of(Path directory, String name, Instant now) throws IOException {
    List<Finding> findings = new ArrayList<>();
    for (String holder : List.of(name, CertificateFiles.AUTHORITY)) {
      Instant end = CertificateFiles.read(directory, holder).getNotAfter().toInstant();
      findings.add(judge(CertificateFiles.certificateFile(directory, holder), end, now));
    }
    if (Names.isDesk(name)) {
      Path chain = CertificateFiles.certificateFile(directory, WebTls.OWN);
      WebTls.ownEnd(directory).ifPresent(end -> findings.add(judge(chain, end, now)));
    }
    Path key = CertificateFiles.keyFile(directory, name);
    if (Files.getPosixFilePermissions(key).contains(PosixFilePermission.OTHERS_READ)) {
      findings.add(Finding.warn(SUBJECT, "every user can read " + key));
    }
    for (String owner : List.of(CertificateFiles.AUTHORITY, Names.OPERATOR)) {
      Path stray = CertificateFiles.keyFile(directory, owner);
      if (!name.equals(Names.OPERATOR) && Files.exists(stray)) {
        findings.add(Finding.warn(SUBJECT, stray + " belongs with the operator alone"));
      }
    }
    return findings;
  }

  private static Finding judge(Path certificate, Instant end, Instant now) {
    String file = certificate.getFileName().toString();
    LocalDate day = LocalDate.ofInstant(end, ZoneOffset.UTC);
    if (now.isAfter(end)) {
      return Finding.fail(SUBJECT, file + " expired on " + day);
    } else if (now.plus(Certificates.NOTICE).isAfter(end)) {
      return Finding.warn(SUBJECT, file + " expires on " + day);
    }
    return Finding.ok(SUBJECT, file + " is valid until " + day);
  }
}

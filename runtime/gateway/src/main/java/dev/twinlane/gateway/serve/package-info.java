/** What a member serves to its own site's workers and lanes, and to operators. */
package dev.twinlane.gateway.serve;
